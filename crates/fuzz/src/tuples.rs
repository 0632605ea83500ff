//! The readers of heap and B-tree pages.

use page_trace::btree::{IndexTuple, LeafTracer, read_root};
use page_trace::datum::Layout;
use page_trace::heap::{self, HeapTracer, ValueFilter};
use types::Lsn;

const LAYOUTS: [Layout; 3] = [Layout::BYTES, Layout::INTEGER, Layout::BYTES];

pub fn check_page(input: &[u8]) {
    let filter = ValueFilter {
        layouts: LAYOUTS.into(),
        value: "b".into(),
    };
    let mut heap_tracer = HeapTracer::new(Lsn::ZERO, Some(&filter), input.len());
    heap_tracer.add_version(0, Lsn::ZERO, input);
    let tuples = heap_tracer.into_trace().tuples;
    let mut leaf_tracer = LeafTracer::default();
    leaf_tracer.add_version(Lsn::ZERO, input);
    read_root(input);
    let entries = leaf_tracer.into_trace().entries;
    for tuple in tuples.iter().map(|it| &it.bytes).chain(&entries) {
        IndexTuple(tuple).list_heap_positions();
        let rows = [
            heap::read_values(tuple, &LAYOUTS),
            IndexTuple(tuple).read_values(&LAYOUTS),
        ];
        for (datum, layout) in rows
            .iter()
            .flatten()
            .flat_map(|row| row.iter().zip(LAYOUTS))
        {
            datum.map(|datum| layout.read_storage(datum));
        }
    }
}

/// A short page with one heap tuple and a B-tree's special space.
pub fn build_seeds() -> Vec<Vec<u8>> {
    let header = [0, 0, 0, 28 | 32 << 16, 68, 0, 32 | 1 << 15 | 34 << 17, 0];
    let tuple = [10, 11, 0, 0, 3 << 16, 24 << 16, 0x6105, 7, 0x6205];
    let words = [&header[..], &tuple, &[0; 4]].concat();
    vec![words.into_iter().flat_map(u32::to_le_bytes).collect()]
}
