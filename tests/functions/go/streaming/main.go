// The twin of ../../node_streaming, on AWS's own library for Go.
package main

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/aws/aws-lambda-go/events"
	"github.com/aws/aws-lambda-go/lambda"
)

type options struct{ Hold, Megabytes, Fail string }

type event struct {
	options
	RawPath               string
	QueryStringParameters options
}

func write(stream *io.PipeWriter, wanted options) {
	stream.Write([]byte("first"))
	if file := "/tmp/" + wanted.Hold; wanted.Hold != "" {
		for err := os.WriteFile(file, nil, 0o644); err == nil; _, err = os.Stat(file) {
			time.Sleep(20 * time.Millisecond)
		}
	}
	megabytes, _ := strconv.Atoi(wanted.Megabytes)
	for count := range megabytes {
		stream.Write(bytes.Repeat([]byte{byte(count)}, 1<<20))
	}
	switch wanted.Fail {
	case "throw":
		stream.CloseWithError(errors.New("sold out"))
	case "exit":
		os.Exit(1)
	case "hang":
		time.Sleep(time.Hour)
	}
	stream.Write([]byte("last"))
	stream.Close()
}

func handler(event event) (io.Reader, error) {
	reader, writer := io.Pipe()
	if event.RawPath == "" {
		go write(writer, event.options)
		return reader, nil
	}
	go write(writer, event.QueryStringParameters)
	headers := map[string]string{"content-type": "text/event-stream"}
	return &events.LambdaFunctionURLStreamingResponse{StatusCode: 201, Headers: headers, Cookies: []string{"a=1"}, Body: reader}, nil
}

func main() {
	lambda.Start(handler)
}
