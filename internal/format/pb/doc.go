// Package pb holds the messages that Kedge sends and stores.
package pb

//go:generate sh -c "protoc --go_out=. --go_opt=paths=source_relative *.proto"
