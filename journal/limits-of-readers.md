# Known issues of readers that are limits by design

Each was judged by reading (model-labelled). The manual states them.

| Limit | Why it stays |
|---|---|
| The API accepts a past expiry, and a cancellation that ends nothing | Release 0.9.0 accepts both, and relays replay old alerts. The node cannot judge them either: its clock may be wrong, and a cut-off or wiped node does not know its entries, but must queue a cancellation |
| A feed can exceed the 16 MiB of `Range` | An honest state can too, and the answer is an explicit 413. `GET` streams any size, in proportion to the signed bytes |
| The console lists any number of urgent entries | A limit would let a hostile member hide an honest urgent entry, which was V19 |
| The default tokens, K32 | A released configuration must keep starting. The tokens are the node's own random files, and `config check` and each start warn |
