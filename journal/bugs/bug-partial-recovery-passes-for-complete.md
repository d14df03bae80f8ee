# A shortened copy passed for a complete recovery once it had grown

- **Found by** an independent model tester.
- **How it showed.** After `recover --length` and further appends, a full `recover` exited with 0, although the copy had other bytes.
- **Cause.** The recovery id lacked the selected end, and only the current length of the copy was compared.
- **Fix.** A selected end is part of the id. A repeated recovery also compares the last 16 KiB that the copy and its source have, since a source that exists can grow too.
- **Test.** `ProtectionEndToEndTest`.
- **Cost.** A checkpoint, which concurrent recoveries share, and two reads for each finished copy of a repeated recovery. A copy whose own appends end with the same 16 KiB at the same offsets still passes; an exact check needs the final length in the row.
