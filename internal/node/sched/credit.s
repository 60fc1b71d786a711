// This file lets credit.go declare functions of Go's runtime.
