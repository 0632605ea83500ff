/* Preloaded into a compute host. A process that has sent SIGINT sleeps, as if it were preempted. */
#define _GNU_SOURCE
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>

int kill(pid_t process_id, int signal_number) {
    int result = syscall(SYS_kill, process_id, signal_number);
    if (result == 0 && signal_number == SIGINT) usleep(500000);
    return result;
}
