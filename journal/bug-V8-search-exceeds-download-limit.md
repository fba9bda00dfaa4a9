# V8: a search downloaded 50 MiB without asking

**Found by** a tester of the console (model-labelled), in Chromium.

**Cause.** The limit of 16 MiB was checked after each request of 500 records, and ignored the first page.

**Fix.** Each request asks for as many records as fit the rest of the limit at their largest size, and the search stops when that is less than a page.

**Test.** `asks before a search downloads more than 16 MiB`.

**Cost.** With small messages it asks after about 7 MiB, and needs more requests.
