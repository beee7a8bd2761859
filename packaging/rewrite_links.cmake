# Runs after the manual is installed, and rewrites its links to files outside it.

set(root "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/share/doc/holdfast")
file(GLOB_RECURSE pages "${root}/*.md")
foreach(page ${pages})
  file(READ "${page}" text)
  string(REGEX REPLACE "\\]\\(([./]*)packaging/(examples|prometheus)" "](\\1../../holdfast/\\2" text "${text}")
  string(REGEX REPLACE "\\[([^]]+)\\]\\([./]*((bench|journal|packaging|python|scripts|src|tests)/[^)#]*)[^)]*\\)"
         "\\1 (`\\2` in the source tree)" text "${text}")
  file(WRITE "${page}" "${text}")
endforeach()
