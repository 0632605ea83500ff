# Rotating the cluster secret

## Problem
A new secret needed a stop of the whole fleet, and changed every branch's host name, because their key was derived from it.

## Options
| Option | Verdict |
|---|---|
| A client that fails tries its other secret | Two rolling restarts instead of three, but each new connection to half of the fleet fails once, and a failure takes longer to detect |
| Reload the secrets from a file | No restart, but connections that the old secret has authenticated would stay open |
| Each side proves its first secret and accepts both | Chosen. The handshake is unchanged, so the previous release takes part |

For host names, a second flag would have needed the operator to copy the old secret into it before the first rotation, and a forgotten flag would change every name.
The first controller stores the derived key instead, so existing names stay.

A token is derived from the secret so that a repeated request returns the same one. A controller therefore derives it from both secrets, and returns the one whose hash is stored.
