// Answers a URL with the request's body, in one of two ways that AWS's library for Go sends alike.
package main

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"io"
	"os"
	"strings"

	"github.com/aws/aws-lambda-go/lambda"
)

type request struct{ Body string }

func stream(event request) (io.Reader, error) {
	return base64.NewDecoder(base64.StdEncoding, strings.NewReader(event.Body)), nil
}

// A lambda.Handler, as adapters and tracing wrappers are. Its bytes are a result.
type result struct{}

func (result) Invoke(_ context.Context, payload []byte) ([]byte, error) {
	var event struct{ Body []byte }
	err := json.Unmarshal(payload, &event)
	return event.Body, err
}

func main() {
	if os.Getenv("ANSWER") == "stream" {
		lambda.Start(stream)
	}
	lambda.Start(result{})
}
