package main

import _ "halyard.example/kedge/internal/launch/escort" // `kedge escort` never reaches main
