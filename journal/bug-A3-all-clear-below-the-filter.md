# A3: an urgent subscriber never got the all-clear

## Found by

A tester of real CAP feeds (model-labelled): 63 of 63 endings were below the filter that their warnings matched.

## Symptom

A weather service ends a warning with an `Update` whose urgency is `Past`. That was routine, and a later `Cancel` inherited only from it.

## Cause

Only a `Cancel` took the priority and the area of what it referenced.

## Fix

Every revision takes the highest priority and the enclosing box of the member's alerts that it references. That includes those that a sibling has already ended, because the second part of a split concerns the same subscribers.

Inheriting from the ended documents instead of their signed attributes would let a chain shrink again. It was rejected: a subscriber then gets a downgraded `Update` through its inherited priority, and never the end of that.
By induction, a chain that is once in a filter must stay in it. The feeds show the document's own ratings and area.

## Test

`check_filters` in the [model](bug-A1-revision-hides-live-alert.md#test) compares the signed attributes of every ended alert and its revision.

## Cost

A downgraded or moving alert matches more filters than its text needs, until its chain ends.
