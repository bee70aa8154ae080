//! Values that the feeds of one client load once and share.

use std::{
    collections::{HashMap, VecDeque},
    hash::Hash,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use tokio::sync::OnceCell;

/// What a value is charged at least, which bounds their number.
const MIN_VALUE_BYTES: usize = 64 << 10;

type Cell<V> = Arc<OnceCell<Arc<V>>>;

/// Evicts the values that were requested first.
#[derive(Debug)]
pub(super) struct Cache<K, V> {
    max_bytes: usize,
    state: Mutex<CacheState<K, V>>,
}

#[derive(Debug)]
struct CacheState<K, V> {
    /// Each value's cell and charge.
    cells: HashMap<K, (Cell<V>, usize)>,
    order: VecDeque<K>,
    byte_count: usize,
}

impl<K: Copy + Eq + Hash, V> Cache<K, V> {
    pub fn new(max_bytes: usize) -> Self {
        let state = Mutex::new(CacheState {
            cells: HashMap::new(),
            order: VecDeque::new(),
            byte_count: 0,
        });
        Self { max_bytes, state }
    }

    /// Returns the value of `key`. Only one caller at a time runs `load`, which also returns the value's size.
    pub async fn get_or_load<E>(
        &self,
        key: K,
        load: impl Future<Output = Result<(Arc<V>, usize), E>>,
    ) -> Result<Arc<V>, E> {
        let cell = self.charge_cell(key, MIN_VALUE_BYTES);
        let initialize = || async {
            let (value, byte_count) = load.await?;
            self.charge_cell(key, byte_count);
            Ok(value)
        };
        cell.get_or_try_init(initialize).await.cloned()
    }

    /// Whether `key` has been requested, and is not evicted.
    pub fn contains_key(&self, key: &K) -> bool {
        self.lock_state().cells.contains_key(key)
    }

    /// Adds `value`, unless `key` has one or is being loaded.
    pub fn insert(&self, key: K, value: Arc<V>, byte_count: usize) {
        let _ = (self.charge_cell(key, byte_count.max(MIN_VALUE_BYTES))).set(value);
    }

    /// Returns the cell of `key`, whose charge it raises to `byte_count`.
    fn charge_cell(&self, key: K, byte_count: usize) -> Cell<V> {
        let state = &mut *self.lock_state();
        let (cell, charge) = state.cells.entry(key).or_insert_with(|| {
            state.order.push_back(key);
            Default::default()
        });
        let (cell, added_bytes) = (cell.clone(), byte_count.saturating_sub(*charge));
        *charge += added_bytes;
        state.byte_count += added_bytes;
        while state.byte_count > self.max_bytes
            && let Some(oldest) = state.order.pop_front()
        {
            state.byte_count -= state.cells.remove(&oldest).map_or(0, |(_, charge)| charge);
        }
        cell
    }

    fn lock_state(&self) -> MutexGuard<'_, CacheState<K, V>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn value_is_loaded_again_only_after_a_failure_or_its_eviction() {
        let cache = Cache::new(3 * MIN_VALUE_BYTES);
        let load = |key: u8, value: Option<u8>, byte_count| {
            cache.get_or_load(
                key,
                async move { Ok((Arc::new(value.ok_or(())?), byte_count)) },
            )
        };
        assert_eq!(load(1, None, 0).await, Err(()));
        assert_eq!(load(1, Some(10), 0).await, Ok(Arc::new(10)));
        assert_eq!(load(2, Some(20), 2 * MIN_VALUE_BYTES).await, Ok(20.into()));
        assert_eq!(load(1, Some(11), 0).await, Ok(10.into()));
        cache.insert(3, 30.into(), 0);
        assert_eq!(load(2, None, 0).await, Ok(20.into()));
        assert_eq!(load(1, Some(12), 0).await, Ok(12.into()));
    }
}
