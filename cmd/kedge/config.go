package main

import "halyard.example/kedge/internal/base/config"

func init() { config.Attach(root) }
