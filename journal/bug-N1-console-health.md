# N1: outdated health in the console

## Found by

A tester of the clients (model-labelled).

## Symptom

With a hanging disk or engine thread the console said Ready. By reading, its panels also kept the last lag and peers of a node that had stopped responding.

## Cause

The node reported [false health](bug-N1-false-health.md). The page polled status, evidence and peers in one loop, so a blocked engine thread delayed the status
and replaced its diagnosis with Disconnected.

## Fix

Each panel is polled separately, and drops or marks its values when its request fails.

## Test

In `crates/nuhaven-node/console/tests`, `health.test.js` blocks the disk thread and the engine thread with `strace`, and stops the process.

## Cost

None.
