// The lab's native handler, a minimal client of Lambda's Runtime API.
// crates/model/src/probe.rs describes its request and its answer.

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define INVOCATION "/2018-06-01/runtime/invocation/"
typedef unsigned long long u64;

static int api;
static char message[7 << 20]; // Pages that stay untouched cost nothing.

static char *after(char *text, const char *key) {
    char *found = strcasestr(text, key);
    if (!found) errx(1, "no %s in the message", key);
    return found + strlen(key);
}

static u64 number(char *text, const char *key) { return strtoull(after(text, key), NULL, 10); }

static u64 now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000ull + now.tv_nsec / 1000;
}

static u64 adler32(const char *text, size_t length) {
    u64 low = 1, high = 0;
    for (size_t i = 0; i < length; i++) high += low += text[i]; // No overflow below 500 MB.
    return high % 65521 << 16 | low % 65521;
}

// The code and the environment each carry the stamp, so that a mix of two versions shows as 0.
static u64 read_stamp(void) {
    u64 written = 0;
    FILE *file = fopen("stamp", "r");
    if (!file || fscanf(file, "%llu", &written) != 1) err(1, "stamp");
    fclose(file);
    return written == strtoull(getenv("PROBE_STAMP"), NULL, 10) ? written : 0;
}

static void connect_to_api(void) {
    struct sockaddr_in address = {.sin_family = AF_INET};
    char host[64];
    int port, on = 1;
    if (sscanf(getenv("AWS_LAMBDA_RUNTIME_API"), "%63[^:]:%d", host, &port) != 2) errx(1, "bad address");
    address.sin_addr.s_addr = inet_addr(host);
    address.sin_port = htons(port);
    api = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(api, (struct sockaddr *)&address, sizeof address)) err(1, "connect");
    setsockopt(api, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
}

// Sends a request, reads the whole response into `message`, and returns its body.
static char *exchange(struct iovec *request, int parts) {
    if (writev(api, request, parts) < 0) err(1, "write");
    char *body = NULL, *end = message;
    size_t length = 0;
    while (!body || end < body + length) {
        ssize_t got = read(api, end, message + sizeof message - 1 - end);
        if (got <= 0) errx(1, "the Runtime API hung up");
        *(end += got) = 0;
        if (!body && (body = strstr(message, "\r\n\r\n"))) {
            body += 4;
            length = strcasestr(message, "content-length:") ? number(message, "content-length:") : 0;
        }
    }
    return body;
}

int main(void) {
    u64 stamp = read_stamp(), sandbox, previous = 0;
    if (getrandom(&sandbox, sizeof sandbox, 0) < 0) err(1, "getrandom");
    connect_to_api();

    for (u64 run = 1;; run++) {
        char next[] = "GET " INVOCATION "next HTTP/1.1\r\nhost: api\r\n\r\n", head[256], evidence[320];
        char *event = exchange(&(struct iovec){next, sizeof next - 1}, 1);
        u64 start_us = now_us(), token = number(event, "\"token\":"), sleep_us = number(event, "\"sleep_us\":");
        if (sleep_us) nanosleep(&(struct timespec){sleep_us / 1000000, sleep_us % 1000000 * 1000}, NULL);

        char *pad = after(event, "\"pad\":\""), *id = after(message, "aws-request-id: ");
        size_t pad_length = strcspn(pad, "\""), echoed = *after(event, "\"echo\":") == 't' ? pad_length : 0;
        size_t evidence_length = sprintf(
            evidence,
            "{\"token\":%llu,\"digest\":%llu,\"stamp\":%llu,\"sandbox\":%llu,\"run\":%llu,"
            "\"previous\":%llu,\"start_us\":%llu,\"end_us\":%llu,\"pad\":\"",
            token, adler32(pad, pad_length), stamp, sandbox >> 11, run, previous, start_us, now_us());
        size_t head_length = sprintf(
            head, "POST " INVOCATION "%.36s/response HTTP/1.1\r\nhost: api\r\ncontent-length: %zu\r\n\r\n", id,
            evidence_length + echoed + 2);
        exchange((struct iovec[]){{head, head_length}, {evidence, evidence_length}, {pad, echoed}, {"\"}", 2}}, 4);
        previous = token;
    }
}
