package main

import _ "halyard.example/kedge/internal/launch/sigwatch" // `kedge sigwatch` never reaches main
