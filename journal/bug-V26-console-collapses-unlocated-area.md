# V26: the console collapsed the evacuation order for an area without a shape

**Found by** a tester of the fix of [V21](bug-V21-console-wrong-alert-block.md) (model-labelled), on real processes. Release 0.9.0 showed these blocks, because they came first.

**Symptom.** An order had a circle and a second area with only a geocode. A reader in the second saw "No action is needed", and the order under "1 part for other areas". A French block for Gatineau was collapsed as the translation of an English one for Ottawa. A `Private` alert looked public.

**Cause.** The console took a feature's geometry for its whole area, but the node's conversion dropped the areas without a shape. Two such blocks had the equal geometry `null`. No row read `scope`.

**Fix.** A feature has `unlocated_areas`, with the names and geocodes of those areas. A block that has it is local everywhere, as in the rule for `bbox`, and it is part of the comparison of translations. The state and the history show a badge for another scope than `Public`.

Removing the geometry of such a block would need no property, but the map would lose the shapes that it does have. Comparing only geocodes would merge two towns of one county.

**Tests.** Three in `state-content.test.js`: an area without a shape, translations without shapes, and the scope.

**Cost.** Translations without shapes are all shown if the area's name is translated too.
