// The twin of ../python/index.py, on AWS's own library for Go.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/aws/aws-lambda-go/lambda"
	"github.com/aws/aws-lambda-go/lambdacontext"
)

type event struct {
	Echo         any
	Print, Throw string
	Fetch        string
	SleepMs      int `json:"sleep_ms"`
	Exit         *int
	Hoard        bool
	Pad          int
}

var (
	sandbox = rand.Text()
	runs    int
	hoard   [][]byte
)

func handler(ctx context.Context, event event) (map[string]any, error) {
	runs++
	if event.Print != "" {
		fmt.Println(event.Print)
	}
	time.Sleep(time.Duration(event.SleepMs) * time.Millisecond)
	if event.Throw != "" {
		return nil, errors.New(event.Throw)
	}
	if event.Exit != nil {
		os.Exit(*event.Exit)
	}
	for event.Hoard {
		hoard = append(hoard, bytes.Repeat([]byte{1}, 1<<24))
	}
	if event.Fetch != "" {
		response, err := http.Get(event.Fetch)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		event.Echo = string(body)
	}
	invoke, _ := lambdacontext.FromContext(ctx)
	deadline, _ := ctx.Deadline()
	return map[string]any{
		"sandbox":      sandbox,
		"runs":         runs,
		"echo":         event.Echo,
		"pad":          strings.Repeat("x", event.Pad),
		"greeting":     os.Getenv("GREETING"),
		"request_id":   invoke.AwsRequestID,
		"arn":          invoke.InvokedFunctionArn,
		"name":         lambdacontext.FunctionName,
		"version":      lambdacontext.FunctionVersion,
		"memory_mb":    lambdacontext.MemoryLimitInMB,
		"remaining_ms": time.Until(deadline).Milliseconds(),
	}, nil
}

func main() {
	switch os.Getenv("INIT") {
	case "crash":
		panic("init went wrong")
	case "hang":
		time.Sleep(time.Hour)
	}
	lambda.Start(handler)
}
