# Checksums from the node to the reader

## Problem

A payload was verified from its writer to the store and back to the node, but a response had only TCP's checksum. Through a proxy that changed one byte,
`segment read` and `segment tail` of version 0.2.0 printed the wrong byte and exited with 0. TLS protects each hop, but not a relay's memory.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Unit | One CRC32C for each response | One for each event: a response can have 8,192 small ones, and a bad one ends the stream anyway |
| Coverage | The data, and the offsets, lengths and subscription ids | The data alone: a changed `end_offset` would shorten a read silently |
| Source | The owner computes it while it sends | The stored checksums: a read starts and ends anywhere in an append or a block, so the client would need bytes outside its range |
| Frames | The client asks in its opening, and a marker word precedes the checksum | Four trailing bytes, recognized by the frame's length: one flipped bit in an event's length would deliver them as data |
| A mismatch | The call ends like a broken one, and resumes at the last verified byte | `DATA_CORRUPTED`: the stored bytes are intact |

## Evidence

With three changed bytes in 12 MiB, both commands and the Node.js example returned the right bytes. The commands of 0.2.0 read from a new node, and the new ones from a node of 0.2.0.

## Limits

- The node and the client each make one more CRC32C pass over delivered bytes. Its cost was not measured.
- Bytes that change in the owner's memory, between their verification and the response, are not detected.
- Requests and errors have no checksum, except for the payloads of appends.
