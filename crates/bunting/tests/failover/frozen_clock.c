/* Subtracts the nanoseconds in the file FROZEN_DURATION_FILE from the wall clock and CLOCK_BOOTTIME,
   as if the machine had been frozen for that long. With IS_SUSPEND set, subtracts them from
   CLOCK_MONOTONIC instead, as a system suspend does. It redirects the vDSO's function, which a node
   calls without libc. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t *frozen_nanoseconds;
static int is_suspend;

static int read_clock(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    int is_frozen = is_suspend ? clock == CLOCK_MONOTONIC : clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME;
    if (result == 0 && is_frozen) {
        int64_t nanoseconds = now->tv_sec * 1000000000LL + now->tv_nsec - *frozen_nanoseconds;
        *now = (struct timespec){nanoseconds / 1000000000, nanoseconds % 1000000000};
    }
    return result;
}

/* Raw system calls, because the compute's own preloaded library wraps the file functions. */
__attribute__((constructor)) static void redirect_clock(void) {
    is_suspend = getenv("IS_SUSPEND") != NULL;
    int file = syscall(SYS_openat, AT_FDCWD, getenv("FROZEN_DURATION_FILE"), O_RDONLY);
    frozen_nanoseconds = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, file, 0);
    void *function = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY), "__vdso_clock_gettime");
    /* movabs $read_clock, %rax; jmp *%rax */
    struct __attribute__((packed)) { uint16_t load; void *target; uint16_t jump; }
        code = {0xb848, read_clock, 0xe0ff};
    int memory = syscall(SYS_openat, AT_FDCWD, "/proc/self/mem", O_WRONLY);
    if (frozen_nanoseconds == MAP_FAILED
        || syscall(SYS_pwrite64, memory, &code, sizeof code, function) != sizeof code) abort();
    syscall(SYS_close, file);
    syscall(SYS_close, memory);
}
