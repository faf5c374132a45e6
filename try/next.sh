#!/bin/bash
# Runs the next line of a plan.
n=$(( $(cat ../count 2>/dev/null || echo 0) + 1 )); echo $n > ../count
eval "$(sed -n ${n}p try/$1)"
