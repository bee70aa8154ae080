//! The memory limits of the control groups that contain this process.

use std::{fs, path::Path};

/// The file names of one version of the cgroup interface.
struct MemoryController {
    /// The field of `/proc/self/cgroup` that names the hierarchy.
    name: &'static str,
    limit_files: &'static [&'static str],
    /// The key in `memory.stat` of the bytes that the kernel cannot reclaim without swap.
    usage_key: &'static str,
}

const CONTROLLERS: [MemoryController; 2] = [
    // Version 2. Beyond `memory.high`, the kernel throttles the group.
    MemoryController {
        name: "",
        limit_files: &["memory.max", "memory.high"],
        usage_key: "anon ",
    },
    MemoryController {
        name: "memory",
        limit_files: &["memory.limit_in_bytes"],
        usage_key: "total_rss ",
    },
];

/// The highest used fraction of a memory limit on this process's cgroup or an ancestor, or 0.
pub(crate) fn measure_cgroup_usage() -> f64 {
    let membership = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    measure_hierarchy_usage(Path::new("/sys/fs/cgroup"), &membership)
}

/// A container may see its own group as `root`, so the groups in `membership` need not exist.
fn measure_hierarchy_usage(root: &Path, membership: &str) -> f64 {
    let mut max_usage = 0.0;
    for controller in &CONTROLLERS {
        let group = membership.lines().find_map(|line| {
            let (names, path) = line.split_once(':')?.1.split_once(":/")?;
            (names.split(',').any(|name| name == controller.name)).then_some(path)
        });
        for path in Path::new(group.unwrap_or_default()).ancestors() {
            let usage = controller.measure_usage(&root.join(controller.name).join(path));
            max_usage = usage.unwrap_or(0.0).max(max_usage);
        }
    }
    max_usage
}

impl MemoryController {
    fn measure_usage(&self, directory: &Path) -> Option<f64> {
        let read_file = |name: &str| fs::read_to_string(directory.join(name)).ok();
        let limit_bytes = (self.limit_files.iter())
            .filter_map(|name| read_file(name)?.trim().parse::<u64>().ok())
            .min()?;
        let used_bytes: u64 = (read_file("memory.stat")?.lines())
            .find_map(|line| line.strip_prefix(self.usage_key)?.parse().ok())?;
        Some(used_bytes as f64 / limit_bytes.max(1) as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure_files(membership: &str, files: &[(&str, &str)]) -> f64 {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, format!("{text}\n")).unwrap();
        }
        measure_hierarchy_usage(root.path(), membership)
    }

    #[test]
    fn limit_on_the_own_group_or_an_ancestor_is_compared_with_that_groups_usage() {
        for (limit_file, expected) in [
            ("slice/service/memory.max", 0.25),
            ("slice/service/memory.high", 0.25),
            ("slice/memory.max", 0.5),
            ("memory.max", 0.75),
            ("slice/other/memory.max", 0.0),
        ] {
            let files = [
                ("slice/service/memory.max", "max"),
                (
                    "slice/service/memory.stat",
                    "anon_thp 9\nanon 100\nfile 300",
                ),
                ("slice/other/memory.stat", "anon 100"),
                ("slice/memory.stat", "anon 200"),
                ("memory.stat", "anon 300"),
                (limit_file, "400"),
            ];
            assert_eq!(
                measure_files("0::/slice/service\n", &files),
                expected,
                "{limit_file}"
            );
        }
    }

    #[test]
    fn version_1_is_read_on_a_host_and_in_a_container_that_sees_only_its_group() {
        for directory in ["memory/docker/a", "memory"] {
            let [limit_file, usage_file] =
                ["memory.limit_in_bytes", "memory.stat"].map(|name| format!("{directory}/{name}"));
            let files = [
                (&*limit_file, "400"),
                (&*usage_file, "rss 1\ntotal_rss 100"),
            ];
            let membership = "5:cpu:/other\n4:blkio,memory:/docker/a\n0::/\n";
            assert_eq!(measure_files(membership, &files), 0.25, "{directory}");
        }
    }
}
