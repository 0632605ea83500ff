# A budget for retries

## Problem

Each call retried by itself, every 500 ms at the slowest. In an outage all three members of a log take over its upload, and each
starts a new one every archive interval. So 60 small tenants sent 377 PUTs a second instead of 7. A store that throttles would never recover from that.

## Options

| Option | Result |
|---|---|
| A longer backoff for each call | Not built. The rate still follows the number of waiting calls, which grows for as long as the outage lasts, and each call is late by its own backoff afterwards |
| One budget for the process | Not built. A denied prefix would delay the catalog's retries |
| Fail a call that finds no token, as gRPC does | Not built. The callers loop, so their first attempts would replace the retries |
| **A queue for tokens for each prefix, partition and direction, with probes** | Chosen |

Requests a second, from one sample of 20 s each, beside other load:

| Uploads of the log | Normal | 60 ms | 50% throttled | 90% throttled | Outage | All requests in the outage |
|---|---|---|---|---|---|---|
| Before | 7.0 | 11.9 | 12.0 | 72.2 | 377 | 445 |
| Fixed probe intervals, and no hedging of background uploads | 6.0 | 5.9 | 11.0 | 7.0 | 6.0 | 71 |
| Probe intervals that grow with the outage | 5.9 | 5.9 | 11.1 | 3.7 | 1.5 | 17 |

The first version met the target for uploads, and missed it fivefold in all. The rest were periodic checks, each of which
retried twice a second, below the probe rate of ten. Their saved tokens also hid the limit for half a minute, so an outage now discards them.
The first two columns gain only from the missing hedges, which 16% of uploads got with the default profile.

## Cost

With 90% of requests failing at random, the archive now falls behind, where it used to keep up by sending ten times the requests.
Real throttling follows the rate, so fewer requests succeed more often; the local store does not model that.
A call that waits through a long outage resumes up to 2 s after its end, instead of 0.5 s.
