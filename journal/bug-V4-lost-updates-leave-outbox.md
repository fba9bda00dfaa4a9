# V4: lost updates vanished from the outbox

## Found by

A tester of the console (model-labelled), in Chromium on six nodes.

## Symptom

Five updates were queued when the node lost its disk. Two vanished, and later updates displaced the others.

## Cause

The tab remembered its latest three updates, whatever their state. Other rows existed only while the node listed them.

## Fix

Only saved updates are limited to three. Every displayed unconfirmed update, of any client, stays until it is saved or the user removes it.
The copies can now exceed the session storage's quota; the page then keeps them in memory and warns against a reload.

## Test

In `crates/nuhaven-node/console/tests`, `lost-outbox.test.js`: keeps every lost update in view until the user removes it; follows an update and warns if the tab's storage is full.

## Cost

One lookup per second for each unconfirmed update that the node does not list. An update that another client discards stays as Unknown.
