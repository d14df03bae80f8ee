# Plots the output of `bench --series`. Run it in this directory: gnuplot soak.gnuplot > soak.svg
if (!exists("terminal_name")) terminal_name = "svg"
set terminal @terminal_name size 1000,900 font "sans-serif,11" background "white"
set datafile separator comma
set multiplot layout 4,2
set grid
set key below horizontal samplen 1
set xrange [0:90]
set xtics 15 format "%g min"
set yrange [0:*]
set lmargin 8
set style data lines
set for [i=1:4] linetype i linewidth 1.5
minutes = '(column("seconds") / 60)'
gb(name) = column(name) / 1e9
# Each epoch record, except the first of each of the two containers, names a permanent seal in the log and the journal.
without_seals(name) = column(name) - (column("epochObjects") - 2)
all_objects = '(sum [i=1:6] column(word("epoch journal log pack table segment", i) . "Objects"))'

set title "Size (GB)"
plot "soak.csv" using @minutes:(gb("retainedBytes")) title "Retained", \
    "" using @minutes:(gb("packBytes")) title "Packs", \
    "" using @minutes:(gb("segmentBytes")) title "Segment chunks"
set title "Data objects"
plot "" using @minutes:"packObjects" title "Packs" linetype 2, \
    "" using @minutes:"segmentObjects" title "Segment chunks" linetype 3
set title "Metadata objects"
plot "" using @minutes:"tableObjects" title "Table chunks", \
    "" using @minutes:(without_seals("journalObjects")) title "Journal records"
set title "Log and garbage (chunks)"
plot "" using @minutes:(without_seals("logObjects")) title "Log", \
    "" using @minutes:"garbageChunks" title "Marked"
set title "Oldest garbage (s)"
plot "" using @minutes:(column("maxGarbageAgeMillis") / 1000) notitle
set title "Objects per retained GB"
plot [][0:400] "" using @minutes:(@all_objects / gb("retainedBytes")) title "All", \
    "" using @minutes:((@all_objects - 3 * column("epochObjects") + 4) / gb("retainedBytes")) \
    title "Not permanent"
set title "Largest live heap (MB)"
plot "" using @minutes:(column("maxLiveHeapBytes") / 1e6) notitle
set title "Largest RSS (MB)"
plot "" using @minutes:(column("maxRssBytes") / 1e6) notitle
unset multiplot
