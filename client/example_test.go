package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strings"

	"github.com/reelhouse/reelstore/client"
)

func Example() {
	ctx := context.Background()
	store, err := client.Open("") // $REELSTORE_CLUSTER, or the cluster of `reelstore dev`.
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()

	_, err = store.Put(ctx, "clips", "greeting.txt", strings.NewReader("hello, world"), &client.PutOptions{ContentType: "text/plain"})
	if err != nil {
		log.Fatal(err)
	}
	object, err := store.Get(ctx, "clips", "greeting.txt", &client.GetOptions{Offset: -5})
	if err != nil {
		log.Fatal(err)
	}
	defer object.Close()
	fmt.Printf("%s, last %d of %d bytes: ", object.ContentType, object.Length, object.Size)
	if _, err := io.Copy(os.Stdout, object); err != nil {
		log.Fatal(err)
	}
	// Output: text/plain, last 5 of 12 bytes: world
}

func ExampleIfAbsent() {
	store, err := client.Open("")
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()

	for _, worker := range []string{"first", "second"} {
		_, err := store.Put(context.Background(), "clips", "jobs/42/owner", strings.NewReader(worker), &client.PutOptions{Condition: client.IfAbsent()})
		switch {
		case err == nil:
			fmt.Println(worker, "owns the job")
		case errors.Is(err, client.ErrPreconditionFailed):
			fmt.Println(worker, "is too late")
		case errors.Is(err, client.ErrOutcomeUnknown):
			fmt.Println(worker, "may own the job, now or later")
		default:
			fmt.Println(worker, "stored nothing:", err)
		}
	}
	// Output:
	// first owns the job
	// second is too late
}

func ExampleClient_List() {
	ctx := context.Background()
	store, err := client.Open("")
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()

	for _, key := range []string{"2026/cover.jpg", "2026/june/a.mp4", "2026/june/b.mp4"} {
		if _, err := store.Put(ctx, "clips", key, strings.NewReader("..."), nil); err != nil {
			log.Fatal(err)
		}
	}
	for item, err := range store.List(ctx, "clips", &client.ListOptions{Prefix: "2026/", Delimiter: "/"}) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(item.Key, item.IsPrefix)
	}
	// Output:
	// 2026/cover.jpg false
	// 2026/june/ true
}

func ExampleClient_Watch() {
	ctx := context.Background()
	store, err := client.Open("")
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()
	if _, err := store.Put(ctx, "clips", "uploads/a.mp4", strings.NewReader("video"), nil); err != nil {
		log.Fatal(err)
	}

	options := client.WatchOptions{Prefix: "uploads/", IsFromBeginning: true}
	for batch, err := range store.Watch(ctx, "clips", &options) {
		if err != nil {
			log.Fatal(err)
		}
		for _, event := range batch.Events {
			fmt.Println(event.Type, event.Key, event.Size)
		}
		options.Cursor = batch.Cursor // A later call resumes here. A real consumer stores it in its database.
		if !batch.CaughtUpAt.IsZero() {
			break // Without this, the loop waits for further writes.
		}
	}
	// Output: put uploads/a.mp4 5
}
