//! A storage node's journal, generation files and index, behind a disk interface.
