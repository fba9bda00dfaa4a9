"""The clients and the rules for what nuhaven-oracle does not judge: filters, state, batches, receipts, subscribers."""
