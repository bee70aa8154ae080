//! One level of a column's tree, laid out so that a parent is hashed straight from its children.

use rubicon_types::{Hash, state_tree::ARITY};

/// The size of every node's input.
pub(super) const NODE_INPUT_BYTES: usize = ARITY * size_of::<Hash>();
const GROUPS_PER_PAGE: usize = 32;

/// The children of one parent, in exactly two cache lines.
#[derive(Clone, Copy, Debug)]
#[repr(align(128))]
struct SiblingGroup([u8; NODE_INPUT_BYTES]);

/// The nodes in pages, so that growth moves none. Nodes beyond the length are zeros.
#[derive(Clone, Debug, Default)]
pub(crate) struct NodeArray {
    pages: Vec<Box<[SiblingGroup; GROUPS_PER_PAGE]>>,
    length: usize,
}

impl NodeArray {
    pub fn from_nodes(nodes: &[Hash]) -> Self {
        let mut array = Self::default();
        array.resize(nodes.len());
        for (index, node) in nodes.iter().enumerate() {
            array.replace_node(index, *node);
        }
        array
    }

    /// Moves `other` to the end. The last page must be full, as it is after the nodes of whole chunks.
    pub fn append(&mut self, mut other: Self) {
        assert_eq!(self.length, self.pages.len() * GROUPS_PER_PAGE * ARITY);
        self.pages.append(&mut other.pages);
        self.length += other.length;
    }

    pub fn len(&self) -> usize {
        self.length
    }

    /// The node at `index`, or zeros if there is none.
    pub fn get_node(&self, index: usize) -> Hash {
        match index < self.length {
            true => Hash(self.get_children(index / ARITY).as_chunks().0[index % ARITY]),
            false => Hash::ZERO,
        }
    }

    /// The concatenated children of the node at `parent_index` of the next level.
    #[inline]
    pub fn get_children(&self, parent_index: usize) -> &[u8; NODE_INPUT_BYTES] {
        &self.pages[parent_index / GROUPS_PER_PAGE][parent_index % GROUPS_PER_PAGE].0
    }

    /// Sets the node at `index`, which must be below the length, and returns its previous value.
    #[inline]
    pub fn replace_node(&mut self, index: usize, node: Hash) -> Hash {
        let parent_index = index / ARITY;
        let group = &mut self.pages[parent_index / GROUPS_PER_PAGE][parent_index % GROUPS_PER_PAGE];
        Hash(std::mem::replace(
            &mut group.0.as_chunks_mut().0[index % ARITY],
            node.0,
        ))
    }

    /// Sets the length. New nodes are zeros.
    pub fn resize(&mut self, length: usize) {
        for index in length..self.length {
            self.replace_node(index, Hash::ZERO);
        }
        let create_page = || Box::new([SiblingGroup([0; NODE_INPUT_BYTES]); GROUPS_PER_PAGE]);
        (self.pages).resize_with(length.div_ceil(ARITY * GROUPS_PER_PAGE), create_page);
        self.length = length;
    }
}
