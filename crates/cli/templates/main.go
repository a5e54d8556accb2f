package main

import (
	"cmp"
	"fmt"

	"github.com/aws/aws-lambda-go/lambda"
)

type Event struct {
	Name string `json:"name"`
}

func handler(event Event) (map[string]string, error) {
	name := cmp.Or(event.Name, "world")
	fmt.Println("greeting", name)
	return map[string]string{"message": "Hello, " + name + "!"}, nil
}

func main() {
	lambda.Start(handler)
}
