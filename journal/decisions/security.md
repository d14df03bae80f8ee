# Security and configuration

## Authorizing segment ids

Grants name prefixes, but requests carry ids.

| Option | Result |
|---|---|
| Check only `OpenWriter` | Rejected: writer ids and generations are not secrets |
| A cache from id to name in the RPC layer | Rejected: a miss is asynchronous, so it would stall or reorder an append stream |
| Signed handles | Rejected: a key to distribute, and more bytes in each append |
| Pass the caller's scope to the container | Chosen: the segment row is already loaded |

The row remembers the last scope that matched, so a caller's further appends cost one reference comparison.

## TLS provider

One thread encrypted and decrypted 1,000 writes of 1 MiB through two Netty `SslHandler`s in memory, with TLS 1.3.
Thread CPU seconds per GB, in alternating rounds on a loaded machine:

| Provider | Cold | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| JDK 25 | 1.74 | 0.74 | 0.59 | 0.49 | 0.58 |
| netty-tcnative (BoringSSL) | 0.66 | 0.31 | 0.32 | 0.31 | 0.37 |

The server depends on netty-tcnative. The client does not, to stay small. The cost for a whole node was not measured.

## ZooKeeper

Its client reads the key and the chain from one PEM file. Every command uses that form, so that no key is copied to a
temporary file. The first TLS cluster never started: the client checks the certificate against a reverse look-up of
`127.0.0.1`, and the certificate had only the address.

## Configuration

Binding the file to its own classes would declare each setting twice. The file and the environment instead pass through
the converters of the command's options. SnakeYAML is used only for its syntax tree, which has line numbers and does not
turn `010` or `no` into other values.
