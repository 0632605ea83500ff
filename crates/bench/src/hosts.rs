//! Connection URLs that list several proxies, as in `postgresql://user@host1:5432,host2:5432/name`.

/// Returns the text before the host list, the list, and the text after it.
fn split_url(url: &str) -> (&str, &str, &str) {
    let (prefix, rest) = url.split_at(url.find('@').map_or(url.len(), |index| index + 1));
    let (hosts, suffix) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
    (prefix, hosts, suffix)
}

/// Returns `url` unchanged if `hosts` is empty.
pub(crate) fn replace_hosts(url: &str, hosts: &[String]) -> String {
    if hosts.is_empty() {
        return url.to_owned();
    }
    let (prefix, _, suffix) = split_url(url);
    format!("{prefix}{}{suffix}", hosts.join(","))
}

/// Keeps only the host at `index`, modulo their number.
pub(crate) fn select_host(url: &str, index: usize) -> String {
    let (prefix, hosts, suffix) = split_url(url);
    let hosts: Vec<&str> = hosts.split(',').collect();
    format!("{prefix}{}{suffix}", hosts[index % hosts.len()])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_only_the_host_list() {
        let url = "postgresql://u:p@a:1/db?options=x,y";
        assert_eq!(select_host(&replace_hosts(url, &[]), 1), url);
        let url = replace_hosts(url, &["b:2".into(), "c:3".into()]);
        assert_eq!(select_host(&url, 3), "postgresql://u:p@c:3/db?options=x,y");
    }
}
