// This file lets beat.go declare functions of Go's runtime.
