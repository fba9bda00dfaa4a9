# V21: the console showed "No action is needed" for a place under "EVACUATE"

**Found by** a tester of the console (model-labelled), on real processes.

**Symptom.** An alert had an advice for one town and an evacuation order for another. The current state near the second showed only the advice. A bilingual alert ignored the browser's language.

**Cause.** A row took its text from the entry's first feature. The history's rows had every block, but in a box of fixed height and in the document's order.

**Fix.** A row shows every block whose shapes' boxes touch the selected area, the gravest first, each with the name of its area. The others unfold below. A block that expires before its alert makes the row load again. The history uses the same order.

Selecting one language for the whole alert would hide a block that exists only in another. Blocks therefore count as translations only if their shapes and ratings are equal, and those unfold too.

**Tests.** The first five of `state-content.test.js`, which fail with 0.9.0.

**Cost.** Boxes are coarser than shapes, so a row can also show a block for a neighboring area. The map colors all shapes of an alert by the entry's priority.
