package reader_test

import (
	"context"
	"fmt"
	"log"

	"halyard.example/kedge/reader"
)

// A job that restarts on twice as many ranks gives each new rank half of an old one's field.
func ExampleCheckpoint_ReadAt() {
	ctx, rank := context.Background(), 5
	c, err := reader.Open(ctx, "/scratch/ocean/store", 0)
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	half := make([]byte, 64<<20)
	if err := c.ReadAt(ctx, rank/2, "temperature", half, int64(rank%2*len(half))); err != nil {
		log.Print(err)
		return
	}
	fmt.Println("resuming at step", c.Step)
}
