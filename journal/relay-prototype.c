// Prototype of a cleartext TCP relay on loopback, to compare mechanisms (journal/socket-passing.md).
// Usage: relay LISTEN_PORT TARGET_PORT. Environment: MODE=epoll|splice|uring|sockmap, THREADS,
// POLL_US (poll this long after an event), YIELD, PIN, BATCH (SCHED_BATCH), DRAIN (read until EAGAIN).
// FOLLOW, with PIN and a thread per CPU, moves each socket to the thread of its SO_INCOMING_CPU.
// Writes block, so it suits only request-response traffic.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/bpf.h>
#include <linux/io_uring.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
#define CHECK(call) ({ long result = (call); if (result < 0) { perror(#call); exit(1); } result; })
static int peers[8192], epolls[256], queues[256][2], follows, poll_us, yields, drains;
static char buffers[8192][8192], *mode;
static int get_setting(char *name, int fallback) { return getenv(name) ? atoi(getenv(name)) : fallback; }
static long get_time_us(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000 + t.tv_nsec / 1000; }

static void run_uring(int index) {
  struct io_uring_params p = {.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN};
  int ring = CHECK(syscall(SYS_io_uring_setup, 4096, &p)), accepted;
  char *memory = mmap(0, p.sq_off.array + p.sq_entries * 4, 3, MAP_SHARED, ring, 0);
  struct io_uring_sqe *sqes = mmap(0, p.sq_entries * sizeof *sqes, 3, MAP_SHARED, ring, IORING_OFF_SQES);
  struct io_uring_cqe *cqes = (void *)(memory + p.cq_off.cqes);
  _Atomic unsigned *tail = (void *)(memory + p.sq_off.tail), *head = (void *)(memory + p.cq_off.head), *end = (void *)(memory + p.cq_off.tail);
  for (unsigned i = 0; i < p.sq_entries; i++) ((unsigned *)(memory + p.sq_off.array))[i] = i;
  unsigned count = 0;
#define SUBMIT(op, descriptor, buffer, length, data, options) sqes[(*tail + count++) % p.sq_entries] = \
  (struct io_uring_sqe){.opcode = op, .fd = descriptor, .addr = (long)(buffer), .len = length, .user_data = data, .flags = options, .ioprio = op == IORING_OP_RECV ? IORING_RECVSEND_POLL_FIRST : 0}
  SUBMIT(IORING_OP_READ, queues[index][0], &accepted, 4, 1, 0);
  for (;;) {
    *tail += count;
    syscall(SYS_io_uring_enter, ring, count, 1, IORING_ENTER_GETEVENTS, 0, 0);
    for (count = 0; *head != *end; ++*head) {
      struct io_uring_cqe *cqe = &cqes[*head % p.cq_entries];
      int fd = cqe->user_data;
      if (!fd) continue;
      if (fd == 1) { fd = accepted; SUBMIT(IORING_OP_READ, queues[index][0], &accepted, 4, 1, 0); }
      else if (cqe->res <= 0) { shutdown(peers[fd], SHUT_WR); continue; }
      else SUBMIT(IORING_OP_SEND, peers[fd], buffers[fd], cqe->res, 0, IOSQE_CQE_SKIP_SUCCESS);
      SUBMIT(IORING_OP_RECV, fd, buffers[fd], 8192, fd, 0);
    }
  }
}

static void *run_thread(void *argument) {
  int index = (long)argument, pipe_ends[2], splices = !strcmp(mode, "splice");
  if (get_setting("PIN", 0)) { cpu_set_t set; CPU_ZERO(&set); CPU_SET(index, &set); sched_setaffinity(0, sizeof set, &set); }
  if (get_setting("BATCH", 0)) CHECK(sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){0}));
  if (!strcmp(mode, "uring")) run_uring(index);
  CHECK(pipe(pipe_ends));
  char buffer[65536];
  for (long deadline = 0;;) {
    struct epoll_event events[256];
    int count = epoll_wait(epolls[index], events, 256, get_time_us() < deadline ? 0 : -1);
    if (count <= 0) { if (yields) sched_yield(); continue; }
    for (int i = 0; i < count; i++) {
      int fd = events[i].data.fd;
      long length = splices ? splice(fd, 0, pipe_ends[1], 0, 65536, 0) : recv(fd, buffer, sizeof buffer, 0);
      if (length <= 0) { epoll_ctl(epolls[index], EPOLL_CTL_DEL, fd, 0); shutdown(peers[fd], SHUT_WR); continue; }
      if (splices) splice(pipe_ends[0], 0, peers[fd], 0, length, 0); else send(peers[fd], buffer, length, 0);
      if (drains) recv(fd, buffer, 1, MSG_DONTWAIT | MSG_PEEK);
      int cpu = index;
      if (follows) getsockopt(fd, SOL_SOCKET, SO_INCOMING_CPU, &cpu, &(socklen_t){4});
      if (cpu != index) { epoll_ctl(epolls[index], EPOLL_CTL_DEL, fd, 0); epoll_ctl(epolls[cpu], EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN, {.fd = fd}}); }
    }
    deadline = get_time_us() + poll_us;
  }
}

// Returns a map from a socket's cookie to its peer. The program sees only sockets in this map.
static int create_socket_map(void) {
  union bpf_attr map_options = {.map_type = BPF_MAP_TYPE_SOCKHASH, .key_size = 8, .value_size = 4, .max_entries = 8192};
  int map = CHECK(syscall(SYS_bpf, BPF_MAP_CREATE, &map_options, 16));
  struct bpf_insn code[] = {
    {0xbf, 6, 1}, {0x85, 0, 0, 0, BPF_FUNC_get_socket_cookie}, {0x7b, 10, 0, -8}, {0xbf, 1, 6},
    {0x18, 2, BPF_PSEUDO_MAP_FD, 0, map}, {0}, {0xbf, 3, 10}, {0x07, 3, 0, 0, -8}, {0xb7, 4},
    {0x85, 0, 0, 0, BPF_FUNC_sk_redirect_hash}, {0x95}};
  static union bpf_attr load, attach;
  load.prog_type = BPF_PROG_TYPE_SK_SKB, load.insn_cnt = 11, load.insns = (long)code, load.license = (long)"";
  attach.attach_bpf_fd = CHECK(syscall(SYS_bpf, BPF_PROG_LOAD, &load, sizeof load));
  attach.target_fd = map, attach.attach_type = BPF_SK_SKB_STREAM_VERDICT;
  CHECK(syscall(SYS_bpf, BPF_PROG_ATTACH, &attach, sizeof attach));
  return map;
}

int main(int argc, char **argv) {
  signal(SIGPIPE, SIG_IGN);
  mode = getenv("MODE") ?: "epoll";
  follows = get_setting("FOLLOW", 0);
  poll_us = get_setting("POLL_US", 0), yields = get_setting("YIELD", 0), drains = get_setting("DRAIN", 0);
  int thread_count = get_setting("THREADS", 4), enabled = 1, map = strcmp(mode, "sockmap") ? 0 : create_socket_map();
  for (long i = 0; i < thread_count; i++) { pthread_t thread; epolls[i] = epoll_create1(0); CHECK(pipe(queues[i])); pthread_create(&thread, 0, run_thread, (void *)i); }
  struct sockaddr_in address = {AF_INET, htons(atoi(argv[1])), {htonl(INADDR_LOOPBACK)}};
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &enabled, 4);
  CHECK(bind(listener, &address, sizeof address));
  listen(listener, 1024);
  CHECK(write(1, "\n", 1));
  address.sin_port = htons(atoi(argv[2]));
  for (int index = 0;; index = (index + 1) % thread_count) {
    int pair[2] = {CHECK(accept(listener, 0, 0)), socket(AF_INET, SOCK_STREAM, 0)};
    CHECK(connect(pair[1], &address, sizeof address));
    peers[pair[0]] = pair[1], peers[pair[1]] = pair[0];
    long startup_length = recv(pair[0], buffers[0], 8192, 0);
    for (int i = 0; i < 2; i++) {
      setsockopt(pair[i], IPPROTO_TCP, TCP_NODELAY, &enabled, 4);
      if (map) {
        long cookie; socklen_t length = 8; static union bpf_attr update;
        getsockopt(pair[i], SOL_SOCKET, SO_COOKIE, &cookie, &length);
        update.map_fd = map, update.key = (long)&cookie, update.value = (long)&pair[!i];
        CHECK(syscall(SYS_bpf, BPF_MAP_UPDATE_ELEM, &update, sizeof update));
      } else if (!strcmp(mode, "uring")) CHECK(write(queues[index][1], &pair[i], 4));
      else epoll_ctl(epolls[index], EPOLL_CTL_ADD, pair[i], &(struct epoll_event){EPOLLIN, {.fd = pair[i]}});
    }
    send(pair[1], buffers[0], startup_length, 0);
  }
}
