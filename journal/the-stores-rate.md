# The store's rate

`kedge bench store` times a drain and a cold restore against a throttled store.
