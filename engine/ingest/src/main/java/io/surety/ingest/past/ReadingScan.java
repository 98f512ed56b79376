package io.surety.ingest.past;

import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.KeyTable;
import io.surety.storage.block.Tiles;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * One page of a stream's readings. All the wanted slides must be closed, and the next one past the floor: only then do
 * their key ids mean the same keys from page to page.
 */
public final class ReadingScan {
    /** About how many readings are fetched from the disk at once. */
    private static final int ROWS_AT_ONCE = 1 << 14;

    private static final int TILES_SEARCHED_AT_ONCE = 16;
    /** Finding one value takes about as long as decoding so many of a column. */
    private static final long ROWS_DECODED_LIKE_ONE = 128;

    private final BlockSource blocks;
    private final KeyTable keys;
    private final IntPredicate inUse;
    private final Wanted wanted;
    private final KeyPrefix prefix;
    private final PageRows rows;
    private final int[] keyPositions;
    private final boolean[] isText;
    private final Int2ObjectMap<IntList> matchesByTile = new Int2ObjectOpenHashMap<>();

    /** {@code inUse} passes only ids that have a key, and all that have a reading in the slides that are left. */
    public ReadingScan(BlockSource blocks, IntPredicate inUse, Wanted wanted, PageRows rows) {
        this.blocks = blocks;
        this.keys = blocks.keys();
        this.inUse = inUse;
        this.wanted = wanted;
        this.rows = rows;
        StreamSchema schema = rows.batch().schema();
        this.prefix = new KeyPrefix(schema, wanted.key());
        keyPositions = new int[schema.columns().size()];
        isText = new boolean[keyPositions.length];
        for (int column = 0; column < keyPositions.length; column++) {
            keyPositions[column] = schema.keyColumns().indexOf(column);
            isText[column] = schema.columns().get(column).type().equals(ColumnType.VARCHAR);
        }
    }

    /** Fills the page, and says where the next one starts. */
    public Place fill(Place start) {
        Place place = start;
        do {
            place = place.searchedIds() == Place.ALL_IDS ? readOn(place) : searchOn(place);
        } while (place.after() < wanted.through() && !rows.isOver());
        return place;
    }

    private Place searchOn(Place place) {
        List<Integer> tiles = new ArrayList<>(place.tiles());
        int first = place.searchedIds() / Tiles.KEYS;
        int end = Math.min(first + TILES_SEARCHED_AT_ONCE, tileLimit());
        for (int tile = first; tile < end; tile++) {
            if (!matchesIn(tile).isEmpty()) {
                tiles.add(tile);
            }
        }
        if (end < tileLimit()) {
            return new Place(place.after(), 0, 0, end * Tiles.KEYS, tiles);
        }
        return new Place(tiles.isEmpty() ? wanted.through() : place.after(), 0, 0, Place.ALL_IDS, tiles);
    }

    private int tileLimit() {
        return Math.ceilDiv(keys.idLimit(), Tiles.KEYS);
    }

    private IntList matchesIn(int tile) {
        return matchesByTile.computeIfAbsent(tile, _ -> {
            IntList matches = new IntArrayList();
            for (int id = tile * Tiles.KEYS; id < Math.min(keys.idLimit(), (tile + 1) * Tiles.KEYS); id++) {
                if (inUse.test(id) && prefix.matches(keys, id)) {
                    matches.add(id);
                }
            }
            return matches;
        });
    }

    /** Reads some neighbouring tiles of the next slide that has readings. */
    private Place readOn(Place place) {
        long slide = blocks.nextBlock(place.after());
        if (slide > wanted.through()) {
            return place.at(wanted.through(), 0, 0);
        }
        int from = prefix.isEmpty() ? place.part() : nextTile(place.tiles(), place.part());
        int to = prefix.isEmpty() ? from + tilesAtOnce(slide) : from + 1;
        for (Tiles tile = blocks.readTiles(slide, from, to); tile.next(); ) {
            int firstRow = tile.number() == place.part() ? place.row() : 0;
            int reached = prefix.isEmpty() ? copyAll(tile, firstRow) : copyMatches(tile, firstRow);
            if (reached < tile.size()) {
                return place.at(slide - 1, tile.number(), reached);
            }
        }
        boolean done = prefix.isEmpty() ? to >= tileLimit() : to > place.tiles().getLast();
        return done ? place.at(slide, 0, 0) : place.at(slide - 1, to, 0);
    }

    private static int nextTile(List<Integer> tiles, int least) {
        int index = Collections.binarySearch(tiles, least);
        return tiles.get(index < 0 ? -index - 1 : index);
    }

    private int tilesAtOnce(long slide) {
        int limit = Math.max(1, tileLimit());
        return Math.clamp((long) limit * ROWS_AT_ONCE / Math.max(1, blocks.sizeOf(slide)), 1, limit);
    }

    /** Returns the first row that the page had no room for, or the tile's size. */
    private int copyAll(Tiles tile, int firstRow) {
        int[] ids = tile.keyIds();
        int row = firstRow;
        for (; row < tile.size() && !rows.isFull(); row++) {
            copyRow(tile, row, ids[row], false);
        }
        return row;
    }

    /** The same for the rows of the wanted keys, in the tile's order. */
    private int copyMatches(Tiles tile, int firstRow) {
        LongArrayList rowsAndIds = new LongArrayList();
        matchesIn(tile.number())
                .forEach(id -> tile.forEachRowOf(id, row -> rowsAndIds.add((long) row << Integer.SIZE | id)));
        rowsAndIds.sort(null);
        boolean few = rowsAndIds.size() * ROWS_DECODED_LIKE_ONE < tile.size();
        for (int index = 0; index < rowsAndIds.size(); index++) {
            int row = (int) (rowsAndIds.getLong(index) >>> Integer.SIZE);
            if (row >= firstRow && rows.isFull()) {
                return row;
            } else if (row >= firstRow) {
                copyRow(tile, row, (int) rowsAndIds.getLong(index), few);
            }
        }
        return tile.size();
    }

    private void copyRow(Tiles tile, int row, int id, boolean alone) {
        ReadingBatch batch = rows.batch();
        int added = batch.addRow();
        for (int column = 0; column < keyPositions.length; column++) {
            int position = keyPositions[column];
            if (isText[column]) {
                batch.strings(column)[added] = keys.stringPart(id, position);
            } else if (position >= 0) {
                batch.longs(column)[added] = keys.longPart(id, position);
            } else {
                batch.longs(column)[added] = alone ? tile.value(column, row) : tile.values(column)[row];
            }
        }
        if (wanted.hasTime(batch.longs(batch.schema().timeColumn())[added])) {
            rows.noteRow();
        } else {
            batch.truncate(added);
        }
    }
}
