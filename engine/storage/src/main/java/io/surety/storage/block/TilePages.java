package io.surety.storage.block;

import io.surety.platform.Buffers;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** Cuts a block into pages that are small blocks, and joins them again. Neither decodes a reading. */
final class TilePages {
    /** A page is read, and travels in an entry, whole. Only a few very busy keys make a tile so large. */
    private static final int MOST_BYTES = 1 << 18;

    private TilePages() {}

    /** None if the block has too few rows for a page, or too large a tile. */
    static List<PackedRows.Page> cut(Block block) {
        List<PackedRows.Page> pages = new ArrayList<>();
        BlockFormat.Directory directory = block.directory();
        int left = block.size();
        int rows = 0;
        int from = 0;
        Tiles tile = block.tiles();
        for (int end = 1; tile.next(); end++) {
            rows += tile.size();
            left -= tile.size();
            if (rows > PackedRows.PAGE_ROWS && (left == 0 || left > PackedRows.PAGE_ROWS)) {
                if (directory.startAt(end) - directory.startAt(from) > MOST_BYTES) {
                    return List.of();
                }
                LongArrayList entries = new LongArrayList(end - from);
                ByteWriter tiles = new ByteWriter(directory.startAt(end) - directory.startAt(from));
                copy(block.bytes(), directory, from, end, entries, tiles);
                pages.add(new PackedRows.Page(
                        rows,
                        directory.numberAt(from) * Tiles.KEYS,
                        (tile.number() + 1) * Tiles.KEYS - 1,
                        BlockFormat.join(rows, entries, tiles)));
                from = end;
                rows = 0;
            }
        }
        return pages;
    }

    /** A block for each run of pages whose ids ascend. */
    static List<Block> join(BlockColumns layout, long slide, List<PackedRows.Page> pages, Buffers buffers) {
        List<Block> blocks = new ArrayList<>();
        for (int from = 0, to; from < pages.size(); from = to) {
            int bytes = pages.get(from).bytes().length;
            for (to = from + 1;
                    to < pages.size()
                            && pages.get(to - 1).lastId() < pages.get(to).firstId();
                    to++) {
                bytes += pages.get(to).bytes().length;
            }
            LongArrayList entries = new LongArrayList();
            ByteWriter tiles = new ByteWriter(bytes);
            int rows = 0;
            for (PackedRows.Page page : pages.subList(from, to)) {
                BlockFormat.Directory directory = BlockFormat.Directory.read(page.bytes());
                copy(page.bytes(), directory, 0, directory.tiles(), entries, tiles);
                rows += page.rows();
            }
            blocks.add(new Block(layout, slide, BlockFormat.join(rows, entries, tiles), buffers));
        }
        return blocks;
    }

    private static void copy(
            byte[] bytes, BlockFormat.Directory directory, int from, int to, LongArrayList entries, ByteWriter tiles) {
        for (int index = from; index < to; index++) {
            tiles.putRaw(bytes, directory.startAt(index), directory.startAt(index + 1) - directory.startAt(index));
            entries.add(BlockFormat.entryOf(directory.numberAt(index), tiles.size()));
        }
    }
}
