package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

func Example() {
	ctx := context.Background()
	config, err := client.LoadConfig(os.Getenv("LEDGERLINE_CONFIG"))
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.Dial(ctx, config, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	session, err := c.OpenSession(ctx, 10*time.Second)
	if err != nil {
		log.Fatal(err)
	}
	defer session.Close(ctx)

	if _, err := session.Mkdir(ctx, "/deeds", 0o755); err != nil && !errors.Is(err, meta.Exists) {
		log.Fatal(err)
	}
	for entry, err := range c.List(ctx, "/") {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(entry.Name, entry.Attr.Size)
	}
}
