/* Preloaded into a test's nodes: adds the microseconds in the file BUNTING_TEST_CLOCK to the wall clock. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static const int64_t no_offset = 0;
static const volatile int64_t *offset_microseconds = &no_offset;
static int (*read_real_clock)(clockid_t, struct timespec *);

/* Raw system calls, because the compute's own preloaded library wraps open and close. */
__attribute__((constructor)) static void map_offset(void) {
    int descriptor = syscall(SYS_openat, AT_FDCWD, getenv("BUNTING_TEST_CLOCK"), O_RDONLY);
    offset_microseconds = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
    if (offset_microseconds == MAP_FAILED) abort();
    syscall(SYS_close, descriptor);
    read_real_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = read_real_clock ? read_real_clock(clock, now) : syscall(SYS_clock_gettime, clock, now);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        int64_t nanoseconds = now->tv_sec * 1000000000LL + now->tv_nsec + *offset_microseconds * 1000;
        *now = (struct timespec){nanoseconds / 1000000000, nanoseconds % 1000000000};
    }
    return result;
}

int gettimeofday(struct timeval *restrict now, void *restrict zone) {
    struct timespec precise;
    int result = clock_gettime(CLOCK_REALTIME, &precise);
    *now = (struct timeval){precise.tv_sec, precise.tv_nsec / 1000};
    return result;
}

time_t time(time_t *output) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    if (output) *output = now.tv_sec;
    return now.tv_sec;
}
