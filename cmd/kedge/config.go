package main

import "halyard.example/kedge/internal/config"

func init() { config.Attach(root) }
