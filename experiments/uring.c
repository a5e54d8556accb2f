// The least that an HTTP server can do, on epoll and on io_uring: cc -O2 uring.c -luring; ./a.out epoll|uring PORT
#include <liburing.h>
#include <netinet/in.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <unistd.h>

static const char ANSWER[] = "HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n{}";
static char buffers[1024][2048];

static void on_epoll(int listener) {
    int poller = epoll_create1(0);
    struct epoll_event events[256], wanted = {EPOLLIN, {.fd = listener}};
    epoll_ctl(poller, EPOLL_CTL_ADD, listener, &wanted);
    for (;;)
        for (int i = 0, count = epoll_wait(poller, events, 256, -1); i < count; i++) {
            int fd = events[i].data.fd;
            if (fd == listener) {
                wanted = (struct epoll_event){EPOLLIN | EPOLLET, {.fd = accept(listener, 0, 0)}};
                epoll_ctl(poller, EPOLL_CTL_ADD, wanted.data.fd, &wanted);
            } else if (recv(fd, buffers[fd], 2048, MSG_DONTWAIT) > 0) send(fd, ANSWER, sizeof ANSWER - 1, MSG_NOSIGNAL);
            else close(fd);
        }
}

static void on_uring(int listener) {
    struct io_uring ring;
    if (io_uring_queue_init(2048, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN)) exit(1);
    struct io_uring_sqe *next = io_uring_get_sqe(&ring);
    io_uring_prep_multishot_accept(next, listener, 0, 0, 0);
    next->user_data = listener;
    for (;;) {
        io_uring_submit_and_wait(&ring, 1);
        for (struct io_uring_cqe *done; !io_uring_peek_cqe(&ring, &done); io_uring_cqe_seen(&ring, done)) {
            int fd = done->user_data;
            if (!fd) continue;
            if (done->res <= 0) { close(fd); continue; }
            if (fd == listener) fd = done->res;
            else {
                io_uring_prep_send(next = io_uring_get_sqe(&ring), fd, ANSWER, sizeof ANSWER - 1, MSG_NOSIGNAL);
                next->user_data = 0, next->flags |= IOSQE_CQE_SKIP_SUCCESS;
            }
            io_uring_prep_recv(next = io_uring_get_sqe(&ring), fd, buffers[fd], 2048, 0);
            next->user_data = fd, next->ioprio |= IORING_RECVSEND_POLL_FIRST;
        }
    }
}

int main(int, char **arguments) {
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {AF_INET, htons(atoi(arguments[2])), {htonl(INADDR_LOOPBACK)}};
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 1024)) return 1;
    (*arguments[1] == 'e' ? on_epoll : on_uring)(listener);
}
