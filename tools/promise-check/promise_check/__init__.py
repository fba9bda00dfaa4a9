"""A black-box recorder and checker that uses only the nuhaven executable and its HTTP API."""
