//! The README's chart: for each workload, a bar for each side, scaled to the longest.

use std::fmt::Write;

use super::{Series, Side};

const ROW_PIXELS: usize = 20;
const LEFT_PIXELS: f64 = 120.0;
const BAR_PIXELS_MAX: f64 = 330.0;

pub fn draw(results: &[Series]) -> String {
    let (mut body, mut top) = (String::new(), ROW_PIXELS / 2);
    for group in results.chunk_by(|one, next| one.workload == next.workload) {
        let longest = group.iter().map(|result| result.median().tps).fold(1.0, f64::max);
        let _ = write!(body, r#"<text x="8" y="{}">{}</text>"#, top + 13, group[0].workload.name());
        for result in group {
            let run = result.median();
            let width = BAR_PIXELS_MAX * run.tps / longest;
            let colour = match result.side {
                Side::Rookery => "#d9730d",
                Side::Direct => "#336791",
                Side::Pooled => "#9db8cf",
            };
            let _ = writeln!(
                body,
                r#"<rect x="{LEFT_PIXELS}" y="{top}" width="{width:.0}" height="16" fill="{colour}"/><text x="{:.0}" y="{}">{}: {:.0} tps, {:.0} µs of CPU each</text>"#,
                LEFT_PIXELS + width + 6.0,
                top + 13,
                result.side.title(),
                run.tps,
                run.cpu_micros_each,
            );
            top += ROW_PIXELS;
        }
        top += ROW_PIXELS / 2;
    }
    format!(
        r#"<svg xmlns="http://www.w3.org/2000/svg" width="780" height="{top}" font-family="sans-serif" font-size="12">
<rect width="100%" height="100%" fill="white"/>
{body}</svg>
"#
    )
}
