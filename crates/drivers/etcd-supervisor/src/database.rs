//! Reads one value from the database of a stopped etcd, which has no API for that.
//!
//! The file is bbolt's: a B+ tree of buckets, each of which is a tree of its own. It may be damaged in any way, and
//! then has no value to give.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

const MAGIC: u32 = 0xED0C_DAED;
/// A page begins with its number, its kind, its count of elements, and how many further pages it takes.
const PAGE_HEADER: usize = 16;
const ELEMENT: usize = 16;
/// A bucket is the number of its root page and a counter. With the number 0, its one page follows.
const BUCKET_HEADER: usize = 16;
const BRANCH: u16 = 1;
const LEAF: u16 = 2;
/// A damaged tree can have a circle, or a page of any length.
const DEPTH_MAX: usize = 16;
const PAGE_BYTES_MAX: u64 = 16 << 20;

pub fn value(path: &Path, bucket: &[u8], key: &[u8]) -> Option<Vec<u8>> {
    let (database, root) = Database::open(path)?;
    let bucket = database.find(database.page(root)?, bucket)?;
    let page = match u64::from_ne_bytes(at(&bucket, 0)?) {
        0 => bucket.get(BUCKET_HEADER..)?.to_vec(),
        root => database.page(root)?,
    };
    database.find(page, key)
}

struct Database {
    file: File,
    page_bytes: u64,
}

impl Database {
    /// Also returns the root page of the last transaction. Pages 0 and 1 name it in turn.
    fn open(path: &Path) -> Option<(Self, u64)> {
        let file = File::open(path).ok()?;
        let meta = |offset: u64| {
            let meta = read(&file, offset + PAGE_HEADER as u64, 56)?;
            let (transaction, root) =
                (u64::from_ne_bytes(at(&meta, 48)?), u64::from_ne_bytes(at(&meta, 16)?));
            let page_bytes = u64::from(u32::from_ne_bytes(at(&meta, 8)?));
            (u32::from_ne_bytes(at(&meta, 0)?) == MAGIC).then_some((transaction, root, page_bytes))
        };
        let first = meta(0)?;
        let (_, root, page_bytes) = first.max(meta(first.2)?);
        Some((Self { file, page_bytes }, root))
    }

    fn page(&self, number: u64) -> Option<Vec<u8>> {
        let offset = number.checked_mul(self.page_bytes)?;
        let further = u32::from_ne_bytes(at(&read(&self.file, offset, PAGE_HEADER as u64)?, 12)?);
        read(&self.file, offset, (u64::from(further) + 1) * self.page_bytes)
    }

    fn find(&self, mut page: Vec<u8>, key: &[u8]) -> Option<Vec<u8>> {
        for _ in 0..DEPTH_MAX {
            let word = |offset: usize| Some(u32::from_ne_bytes(at(&page, offset)?) as usize);
            // An element gives the distance from itself to its key, and then the key's length.
            let key_range = |element: usize, offset: usize| {
                let start = element + word(element + offset)?;
                Some(start..start + word(element + offset + 4)?)
            };
            let key_of = |element: usize, offset: usize| page.get(key_range(element, offset)?);
            let count = usize::from(u16::from_ne_bytes(at(&page, 10)?));
            let mut elements = (0..count).map(|index| PAGE_HEADER + index * ELEMENT);
            match u16::from_ne_bytes(at(&page, 8)?) {
                BRANCH => {
                    let child =
                        elements.rfind(|&element| key_of(element, 0).is_some_and(|first| first <= key))?;
                    page = self.page(u64::from_ne_bytes(at(&page, child + 8)?))?;
                }
                LEAF => {
                    let element = elements.find(|&element| key_of(element, 4) == Some(key))?;
                    let start = key_range(element, 4)?.end;
                    return Some(page.get(start..start + word(element + 12)?)?.to_vec());
                }
                _ => return None,
            }
        }
        None
    }
}

fn read(file: &File, offset: u64, length: u64) -> Option<Vec<u8>> {
    let mut bytes = vec![0; (length <= PAGE_BYTES_MAX).then_some(length)? as usize];
    file.read_exact_at(&mut bytes, offset).ok()?;
    Some(bytes)
}

fn at<const N: usize>(bytes: &[u8], offset: usize) -> Option<[u8; N]> {
    bytes.get(offset..)?.first_chunk().copied()
}
