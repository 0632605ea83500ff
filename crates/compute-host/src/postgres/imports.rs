//! Checks that a `postgres` binary reaches files and sockets only in ways that the shim controls.
//!
//! The lists are closed: a name alone does not tell whether an unknown function performs I/O.

use anyhow::{Context, ensure};
use elf::{ElfBytes, abi, endian::AnyEndian};
use std::collections::BTreeSet;
use types::MajorVersion;

/// The shim must see these calls.
const REQUIRED_IMPORTS: &str = "epoll_ctl epoll_wait ftruncate open prctl pread pwrite recv send";

/// The libc functions that the shim need not interpose. `*` stands for any suffix.
const PASSED_FUNCTIONS: &[&str] = &[
    // Paths and descriptors that are never relation segments. On a segment these fail with ENOENT
    // or EBADF. `syncfs` only precedes recovery.
    "chdir chmod chown copy_file_range dup dup2 fcntl getcwd link mkdir munmap pipe
     readlink realpath rmdir shm_open shm_unlink signalfd symlink syncfs umask utime",
    // Streams: configuration files, COPY, statistics and the server's log.
    "IO_getc IO_putc clearerr fclose feof ferror fflush fgetc fgets fileno fprintf fputc fputs
     fread freopen fscanf fseek fseeko ftell ftello fwrite getc isatty pclose perror popen printf
     putc putchar puts setvbuf stderr stdin stdout",
    // Sockets before the first request, authentication servers, and the postmaster's own wait.
    "accept bind connect fdelt freeaddrinfo freeifaddrs gai_strerror getaddrinfo getifaddrs
     getnameinfo getsockname getsockopt in6addr_any listen recvfrom select sendto setsockopt socket
     closelog epoll_create1 openlog syslog",
    // Processes, signals, time and accounts.
    "abort assert_fail backtrace* clock_gettime cxa_* dlclose dlerror dlopen dlsym environ
     errno_location exit getauxval getegid getenv geteuid getgrnam getopt getpid getppid getpw*
     getrlimit getrusage gettimeofday getuid gnu_get_libc_version libc_start_main localtime*
     gmtime_r longjmp nanosleep sysconf
     sem_close sem_destroy sem_init sem_open sem_post sem_trywait sem_unlink
     optarg opterr optind raise setenv setitimer setsid sigaction sigaddset sigdelset
     sigemptyset sigfillset siglongjmp sigprocmask sigsetjmp stack_chk_* system time unsetenv waitpid",
    // Memory, text, locales and numbers.
    "bcmp bind_textdomain_codeset bindtextdomain bsearch calloc ctype_* dcgettext
     dcngettext explicit_bzero free freelocale frexp isinf* isnan* isw* ldexp localeconv malloc mb*
     memchr memcmp memcpy memmem memmove mempcpy memrchr memset* newlocale nl_langinfo* rawmemchr
     realloc setlocale snprintf sprintf srandom sscanf stp* str* textdomain timingsafe_* tolower*
     toupper* tow* uselocale wcs*",
    // What an optimizing compiler inlines.
    "abs ato* ffs* fpclassify hton* isalnum* isalpha* isblank* iscntrl* isdigit* isgraph* islower*
     isprint* ispunct* isspace* isupper* isxdigit* labs llabs ntoh* signbit*",
];

const C_LIBRARIES: &str = "ld-linux* libc libdl libpthread librt";
/// The libraries of PostgreSQL's build options, none of which reads or writes a data directory.
/// The fixed `io_method` leaves liburing unused.
const PASSED_LIBRARIES: &str = "libcom_err libcrypt libcrypto libedit libgcc_s libgssapi_krb5
    libiconv libicu* libintl libkrb5 liblber* libldap* liblz4 libm libnuma libpam libreadline libselinux
    libssl libsystemd liburing libxml2 libxslt libz libzstd";

fn matches_pattern(patterns: &str, name: &str) -> bool {
    patterns
        .split_whitespace()
        .any(|pattern| match pattern.strip_suffix('*') {
            Some(prefix) => name.starts_with(prefix),
            None => name == pattern,
        })
}

fn matches_library(patterns: &str, file_name: &str) -> bool {
    matches_pattern(patterns, file_name.split(".so").next().unwrap_or_default())
}

/// glibc's headers redirect a call to a variant, such as `__isoc23_strtol` or `__memcpy_chk`.
fn is_passed_function(name: &str) -> bool {
    let name = name.trim_start_matches('_').trim_end_matches("_chk");
    let name = name
        .trim_start_matches("isoc99_")
        .trim_start_matches("isoc23_");
    PASSED_FUNCTIONS
        .iter()
        .any(|patterns| matches_pattern(patterns, name))
}

#[derive(Default)]
struct DynamicSymbols<'a> {
    libraries: Vec<&'a str>,
    exports: BTreeSet<&'a str>,
    libc_imports: BTreeSet<&'a str>,
    /// The imports that must resolve, and that name no library.
    unversioned_imports: BTreeSet<&'a str>,
}

impl<'a> DynamicSymbols<'a> {
    fn parse(binary: &'a [u8]) -> anyhow::Result<Self> {
        let file = ElfBytes::<AnyEndian>::minimal_parse(binary)?;
        let (table, names) = file
            .dynamic_symbol_table()?
            .context("it is statically linked")?;
        let versions = file
            .symbol_version_table()?
            .context("it is not linked against glibc")?;
        let mut symbols = Self::default();
        for entry in file.dynamic()?.into_iter().flatten() {
            if entry.d_tag == abi::DT_NEEDED {
                symbols.libraries.push(names.get(entry.d_val() as usize)?);
            }
        }
        // Index 0 is reserved.
        for (index, symbol) in table.iter().enumerate().skip(1) {
            let name = names.get(symbol.st_name as usize)?;
            if !symbol.is_undefined() {
                symbols.exports.insert(name);
            } else if let Some(requirement) = versions.get_requirement(index)? {
                if matches_library(C_LIBRARIES, requirement.file) {
                    symbols.libc_imports.insert(name);
                }
            } else if symbol.st_bind() != abi::STB_WEAK {
                symbols.unversioned_imports.insert(name);
            }
        }
        Ok(symbols)
    }
}

pub fn imports_symbol(library: &[u8], name: &str) -> anyhow::Result<bool> {
    let file = ElfBytes::<AnyEndian>::minimal_parse(library)?;
    let (table, names) = file
        .dynamic_symbol_table()?
        .context("it is no shared library")?;
    let mut imports = table.iter().filter(|symbol| symbol.is_undefined());
    Ok(imports.any(|symbol| names.get(symbol.st_name as usize).ok() == Some(name)))
}

pub fn check_symbols(version: MajorVersion, binary: &[u8]) -> anyhow::Result<()> {
    let server = DynamicSymbols::parse(binary)?;
    let shim = DynamicSymbols::parse(compute_storage::get_shim_library(version))?;
    for name in REQUIRED_IMPORTS.split_whitespace() {
        ensure!(
            server.libc_imports.contains(name),
            "it does not import {name}, which the preload library must intercept"
        );
    }
    for name in server.libc_imports.difference(&shim.exports) {
        ensure!(
            is_passed_function(name),
            "it imports {name}, which is not classified and could bypass the preload library"
        );
    }
    for name in server.libraries {
        ensure!(
            matches_library(C_LIBRARIES, name) || matches_library(PASSED_LIBRARIES, name),
            "it links {name}, which is not classified and could bypass the preload library"
        );
    }
    for name in shim.unversioned_imports {
        ensure!(
            server.exports.contains(name),
            "it does not export {name}, which the preload library needs"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use pg_installation::{find_installation, get_test_version};

    fn read_program(name: &str) -> Vec<u8> {
        let installation = find_installation(&[], Some(get_test_version())).unwrap();
        std::fs::read(installation.get_program(name)).unwrap()
    }

    #[test]
    fn refuses_another_program() {
        let message = check_symbols(get_test_version(), &read_program("initdb"))
            .unwrap_err()
            .to_string();
        assert!(message.contains("does not import epoll_ctl"), "{message}");
    }

    #[test]
    fn refuses_a_server_with_a_renamed_symbol() {
        let original = read_program("postgres");
        check_symbols(get_test_version(), &original).unwrap();
        for (old_name, new_name, expected) in [
            ("gnu_get_libc_version", "statx", "imports statx,"),
            ("gnu_get_libc_version", "__fxstatat", "imports __fxstatat,"),
            ("gnu_get_libc_version", "pread64", "imports pread64,"),
            ("gnu_get_libc_version", "__recv_chk", "imports __recv_chk,"),
            ("gnu_get_libc_version", "sendmsg", "imports sendmsg,"),
            ("gnu_get_libc_version", "syscall", "imports syscall,"),
            ("libgssapi_krb5.so.2", "libaio.so.1", "links libaio.so.1,"),
            ("ReadRecentBuffer", "Other", "not export ReadRecentBuffer,"),
        ] {
            // The dynamic string table precedes every other section that has these names.
            let [old_name, new_name] = [old_name, new_name].map(|name| format!("{name}\0"));
            let mut windows = original.windows(old_name.len());
            let offset = windows
                .position(|bytes| bytes == old_name.as_bytes())
                .unwrap();
            let mut binary = original.clone();
            binary[offset..][..new_name.len()].copy_from_slice(new_name.as_bytes());
            let message = check_symbols(get_test_version(), &binary)
                .unwrap_err()
                .to_string();
            assert!(message.contains(expected), "{message}");
        }
    }

    /// Otherwise its `_chk` variant would be accepted, and bypass the interposer.
    #[test]
    fn no_interposed_function_is_listed_as_passed() {
        let shim =
            DynamicSymbols::parse(compute_storage::get_shim_library(get_test_version())).unwrap();
        assert!(shim.exports.contains("__xstat"));
        assert_eq!(
            shim.exports.iter().find(|name| is_passed_function(name)),
            None
        );
    }
}
