# The requests of a damaged container

## Problem

A `DAMAGED` container repeated its takeover every 2 s. Each attempt repeats its scans for up to 4 s, since one 404 proves nothing. In the container simulation that was about
450 GETs a second, and two such containers exhausted a test's event limit.

## Options

| Option | Result |
|---|---|
| Exponential backoff alone | Not built. A restored object would stay unnoticed for minutes, and a permanent error needs a read that follows its request, so any client would defeat the backoff |
| Keep the takeover's cache | Not built. Most GETs probe absent slots, which no cache may keep, and the headers would hold the takeover budget |
| Verify the named object alone | Not built. An object can be valid and still be the damage, such as the record of a second claimant |
| Compare a sample of the store | Chosen |

The sample has the named object and its copies, the next journal slot, the next epoch's probes, the witness's position and the bucket record's number. It is read every 2 s.
The takeover is skipped if two attempts in a row have followed that same sample and failed on that object. One would not suffice: a brief fault can begin after a sample and
end before the next. Full attempts continue after 30, 60, 120 and then every 240 s, for changes that the sample misses. A retryable failure is never skipped.

## Figures

Requests a second in `DamagedBackoffTest`, five minutes after the damage of a last log slot, with a query always waiting. Its log is shorter than those of the simulation.

| Log buckets | Slot | Before | After |
|---|---|---:|---:|
| None | Lost | 149 | 9.1 |
| None | Corrupt | 34 | 2.5 |
| Three | Lost | 253 | 15.7 |
| Three | Corrupt | 55 | 3.8 |

A restore or a repair still opens the container within 5 s.

## A second loop

With its original event limit, `InvariantSensitivityTest` then failed on another seed. A takeover whose missing slot may be in an unreachable bucket is not `DAMAGED`, and repeated its scans every 0.5 s,
at about 750 GETs a second. It now doubles that delay up to 16 s, and continues at once when the bucket answers.
