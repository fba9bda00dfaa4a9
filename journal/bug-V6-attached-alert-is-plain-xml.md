# V6: an attached `alert.xml` was not a CAP alert

## Found by

A tester of the console (model-labelled), in Chromium on six nodes.

## Symptom

The filter "CAP alerts" did not list an alert that was attached as `alert.xml`.

## Cause

The type came from the extension alone, so the alert was published as `application/xml`.

## Fix

`DOMParser` reads an attached XML file. A root element `alert` in a CAP namespace gives `application/cap+xml`. The type is signed, so
alerts that are already published keep theirs.

## Test

In `crates/nuhaven-node/console/tests`, `search.test.js`: publishes an attached alert.xml as a CAP alert.

## Cost

A second Trusted Types policy, used only for files that the user selects.
