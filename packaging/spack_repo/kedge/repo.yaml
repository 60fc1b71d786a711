repo:
  namespace: kedge
  api: v2.0
